import json

import msgspec
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from nobleflow.dataplane.prompts import pack_token_ids
from nobleflow.protocol.generation import MAX_TOKEN_ID


def pack_json(text):
    return pack_token_ids(msgspec.json.decode(text, type=msgspec.Raw))


@given(st.lists(st.integers(0, MAX_TOKEN_ID)), st.sampled_from([None, 0, "\t \r"]))
@example([0, 127, 128, 255, 256, 65535, 65536, MAX_TOKEN_ID], None)
def test_packed_ids_equal_the_encoding_of_the_list(token_ids, indent):
    packed, token_count = pack_json(json.dumps(token_ids, indent=indent))

    assert (bytes(packed), token_count) == (msgspec.msgpack.encode(token_ids), len(token_ids))


@pytest.mark.parametrize("token_count", [15, 16, 65535, 65536])
@pytest.mark.parametrize("token_id", [0, 256])
def test_each_array_header_fits_the_densest_json(token_count, token_id):
    token_ids = [token_id] * token_count

    assert bytes(pack_json(msgspec.json.encode(token_ids))[0]) == msgspec.msgpack.encode(token_ids)


@pytest.mark.parametrize("item", ["-1", "1.0", "1e2", "2147483648", "9" * 30, "true", "null", '"1"', "[]", "[1]", "{}"])
def test_invalid_item_is_named_by_its_index(item):
    with pytest.raises(ValueError, match=r"index=2$"):
        pack_json(f"[5, 6, {item}, 7]")


@pytest.mark.parametrize("text", ["5", '"[5]"', "{}", "true"])
def test_value_other_than_an_array_is_refused(text):
    with pytest.raises(ValueError, match="expected an array"):
        pack_json(text)


@pytest.mark.parametrize("text", ["[1 2]", "[1,]", "[,1]", "[1,,2]", "[01]", "[1", "[\x001]"])
def test_decoder_refuses_the_syntax_errors_that_the_kernel_does_not_check(text):
    with pytest.raises(msgspec.DecodeError):
        pack_json(text)
