# apps-8: `/message` of a plain native stream did not separate the reasoning

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `content` was `<think>The user greets me.</think>\n\nHello.`, unless the request also offered a tool.

**Cause.** The native API stored the reasoning format only for a stream that needed the capability `grammar`.

**Fix.** It stores the format whenever there is one.

**Test.** `test_message_of_a_plain_native_stream_separates_the_reasoning` in `tests/unit/api/test_tool_calls.py`.

**Cost.** Such a stream's opening record has the two markers.
