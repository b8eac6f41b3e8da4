# compat-2: a message's text parts were joined without a separator

Status: fixed

**Found by** a tester who applied other projects' public bug reports (a model).

**How it showed.** The parts "Add these numbers: 12" and "34" reached the model as "1234".

**Rule.** A request means what it means on llama-server, or is refused. Its `common_chat_msg::to_json_oaicompat` puts a newline
before a part unless the text is still empty, so leading empty parts add none. A plain `"\n".join` would differ there.

The comparison with that function and with its conversion of Responses found three more differences:

| Input | Before | Now |
|---|---|---|
| Adjacent `assistant` items in Responses | Separate turns | One turn, as on llama-server |
| A message with `tool_calls`, `function_call` or `audio` | The field was dropped. | 400 |
| A `reasoning_text` part in a message | It became content. | It is dropped, like a reasoning item. |

**Differences that remain.** If a chat template accepts lists of parts, llama-server lets the template join them. Workers get strings,
so we always use the newline. A message's `name` and earlier reasoning reach no template, and empty `instructions` add no system message.

**Test.** `test_text_parts_are_joined_as_on_llama_server`, `test_adjacent_assistant_items_are_one_message_without_reasoning`, and
three cases of `test_unsupported_feature_is_refused_by_name`.

**Cost.** The hash of a request with several parts changes, so its repeat across the upgrade, with the same key, gets 409.
