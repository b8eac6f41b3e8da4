import json

from hypothesis import given
from hypothesis import strategies as st

from nobleflow.api.request_body import _measure_depth

TEXTS = st.text('[]{}"\\a')
DOCUMENTS = st.recursive(TEXTS, lambda children: st.lists(children) | st.dictionaries(TEXTS, children))


def compute_depth(value):
    if isinstance(value, str):
        return 0
    return 1 + max(map(compute_depth, value.values() if isinstance(value, dict) else value), default=0)


@given(DOCUMENTS)
def test_brackets_inside_strings_do_not_count_as_nesting(document):
    assert _measure_depth(json.dumps(document).encode()) == compute_depth(document)
