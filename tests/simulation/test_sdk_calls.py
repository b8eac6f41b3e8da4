"""Calls of an OpenAI SDK, which has no idempotency key, do not affect each other's answers and charges."""

from tests.simulation.test_undelivered_answers import create_cluster


def test_request_after_a_close_is_not_shortened_by_the_closed_request():
    cluster = create_cluster()
    cluster.ledger.create_wallet("small", cluster.config.models[0].default_max_tokens + 10)
    fields = {"wallet_id": "small", "api": "chat", "is_sdk": True, "max_tokens": None}
    stopped = cluster.open_stream(answer_length=1000, **fields)
    cluster.run_until(lambda: stopped.token_times)

    stopped.disconnect()
    following = cluster.open_stream(answer_length=60, **fields)
    cluster.run_until(lambda: following.is_finished)

    assert following.end == ("stop", 60)
