import json
from random import Random

from hypothesis import given
from hypothesis import strategies as st

from nobleflow.dataplane.batches import build_text_batch
from nobleflow.dataplane.message_queue import MessageQueue
from nobleflow.dataplane.readers import EVERY_TOKEN, ReaderTable, TokenFormat, TokenOutput
from nobleflow.dataplane.templates import FIRST_OFFSET, NUMBER, TEXT, TOKEN_IDS, TOKEN_TEXTS
from tests.unit.dataplane.support import count_tokens_until_stop, decode_tokens, draw_ranges, stop_lists, token_lists

RUN_TEMPLATE = b"[%b,%b,[%b],[%b]]\n" % (FIRST_OFFSET, NUMBER, TOKEN_IDS, TOKEN_TEXTS)
TEXT_TEMPLATE = b"[%b,%b]\n" % (NUMBER, TEXT)


class Client:
    def __init__(self, token_format, *, stop_strings=(), is_chunked=False):
        self.readers = ReaderTable(Random(0))
        self.messages, self.gaps = [], []
        self.output = TokenOutput(self.readers, 0, lambda: self.gaps.append(self.output.row.next_offset))
        self.output.connect(self.messages.append, b"keepalive", is_chunked=is_chunked)
        self.output.hide_stop_strings(stop_strings)
        self.output.set_format(token_format)
        self.output.set_enabled(True)
        self._handle = self.output.row.handle

    def receive_texts(self, offset, texts):
        token_ids = range(offset * 99, (offset + len(texts)) * 99, 99)
        self.readers.write_tokens(build_text_batch(self._handle, offset, token_ids, texts))

    def parse_events(self):
        return [json.loads(line) for line in b"".join(self.messages).decode().splitlines()]


@given(token_lists.map(decode_tokens), st.data())
def test_each_token_is_written_once_as_json_on_one_line(texts, data):
    client = Client(TokenFormat(template=RUN_TEMPLATE))
    for offsets in draw_ranges(data, len(texts)):
        client.receive_texts(offsets.start, texts[offsets.start : offsets.stop])

    received = []
    for first_offset, last_offset, token_ids, run_texts in client.parse_events():
        received += zip(range(first_offset, last_offset + 1), token_ids, run_texts, strict=True)
    assert received == [(offset, 99 * offset, text) for offset, text in enumerate(texts)]


@given(token_lists.map(decode_tokens), stop_lists, st.booleans(), st.integers(0, 12), st.data())
def test_text_ends_before_the_first_stop_string_and_resumes_at_any_offset(
    texts, stop, is_per_token, first_offset, data
):
    texts = texts[: count_tokens_until_stop(texts, stop)]

    def list_visible_texts(count):
        text = "".join(texts[:count])
        starts = [text.find(string) for string in stop if string in text]
        partial_starts = [i for i in range(len(text)) if any(string.startswith(text[i:]) for string in stop)]
        return text[: min(starts or partial_starts or [len(text)])]

    token_format = TokenFormat(
        template=TEXT_TEMPLATE, keeps_text=True, is_per_token=is_per_token, first_offset=first_offset, number_base=4
    )
    client = Client(token_format, stop_strings=stop)
    for offsets in draw_ranges(data, len(texts)):
        client.receive_texts(offsets.start, texts[offsets.start : offsets.stop])

    text = list_visible_texts(first_offset)
    for number, delta in client.parse_events():
        text += delta
        assert text == list_visible_texts(number - 3) and (delta or is_per_token)
    assert text == list_visible_texts(len(texts))
    whole_text = text if count_tokens_until_stop(texts, stop) else "".join(texts)
    assert client.output.read_text() == text + client.output.read_held_text() == whole_text
    assert not is_per_token or [n for n, _ in client.parse_events()] == list(range(first_offset + 4, len(texts) + 4))


def test_run_is_one_http_chunk():
    client = Client(TokenFormat(template=TEXT_TEMPLATE, keeps_text=True), is_chunked=True)
    client.receive_texts(0, ["x" * 5000, "é"])
    client.receive_texts(2, [""])
    event = b'[1,"%b"]\n' % ("x" * 5000 + "é").encode()
    assert client.messages == [b"%06x\r\n%b\r\n" % (len(event), event)]


def test_gap_is_reported_and_a_paused_or_released_reader_gets_nothing():
    client = Client(TokenFormat(template=RUN_TEMPLATE))
    client.receive_texts(1, ["b"])
    client.output.set_enabled(False)
    client.receive_texts(0, ["a"])
    client.output.release()
    next_output = TokenOutput(client.readers, 0, lambda: None)
    next_output.set_enabled(True)
    client.receive_texts(0, ["a"])
    assert (client.messages, client.gaps, next_output.row.next_offset) == ([], [0], 0)


def test_intercepted_tokens_are_left_out_of_the_events():
    intercepted = []
    token_format = TokenFormat(template=TEXT_TEMPLATE, keeps_text=True, intercepted_byte=ord("<"))
    token_format.intercept = lambda *token: intercepted.append(token)
    client = Client(token_format)
    client.receive_texts(0, ["a", "b", "c<", "<", "d"])
    token_format.intercepted_byte = EVERY_TOKEN
    client.output.set_format(token_format)
    client.receive_texts(5, [""])
    assert (client.parse_events(), intercepted) == ([[1, "ab"], [4, "d"]], [(2, "c<"), (3, "<"), (5, "")])


def test_keepalive_follows_each_period_without_a_write():
    client = Client(TokenFormat(template=RUN_TEMPLATE))
    client.receive_texts(0, ["a"])
    message_counts = []
    for _ in range(4):
        client.readers.send_keepalives()
        message_counts.append(client.messages.count(b"keepalive"))
    assert message_counts == [0, 1, 1, 2]


def test_start_of_a_response_counts_as_a_write():
    client = Client(TokenFormat(template=RUN_TEMPLATE))
    client.output.queue_token_events(MessageQueue(), 1)
    message_counts = []
    for _ in range(2):
        client.readers.send_keepalives()
        message_counts.append(client.messages.count(b"keepalive"))
    assert message_counts == [0, 1]


def test_late_check_does_not_wait_for_another_period():
    client = Client(TokenFormat(template=RUN_TEMPLATE))
    client.receive_texts(0, ["a"])
    client.readers.send_keepalives(is_late=True)
    assert client.messages.count(b"keepalive") == 1
