from nobleflow.dataplane.message_queue import MESSAGE_HEADER, MessageQueue


def test_handle_is_found_only_while_it_has_a_message():
    queue, handles = MessageQueue(), [(5 << 40) + index for index in range(1, 5)]
    queue.add_message(handles[0], b"a")
    queue.add_messages(bytearray().join(MESSAGE_HEADER.pack(handle, 1) for handle in handles[1:3]), bytearray(2))
    assert list(map(queue.may_have_message, handles)) == [True, True, True, False]

    queue.take_messages()

    assert not any(map(queue.may_have_message, handles))
