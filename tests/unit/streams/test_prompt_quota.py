"""The prompts of all wallets together have a limit, and the largest wallets reach it first."""

from nobleflow.protocol.streams import NewStream
from nobleflow.streams.admission.prompt_quota import PROCESS_QUOTA_FACTOR, PromptQuota

PROMPT_BYTES, MAX_BYTES = 1000, 100_000


def build_request(wallet_id):
    fields = {"key_id": "key", "model": "model", "prompt_token_estimate": 1, "max_tokens": 1, "keeps_prompt": True}
    return NewStream(wallet_id=wallet_id, generation_request=bytes(PROMPT_BYTES), **fields)


def test_many_wallets_stay_within_the_total_and_leave_room_for_a_new_one():
    quota, stored_bytes = PromptQuota(MAX_BYTES, retention_seconds=10), 0
    requests = [build_request(f"wallet{index}") for index in range(4 * PROCESS_QUOTA_FACTOR)]
    for request in requests * (MAX_BYTES // PROMPT_BYTES):
        if quota.check_request(request) is None:
            quota.add_stored_prompt(request, 0, now=0)
            stored_bytes += PROMPT_BYTES

    assert 0.9 < stored_bytes / (PROCESS_QUOTA_FACTOR * MAX_BYTES) <= 1
    assert all(map(quota.check_request, requests)) and quota.check_request(build_request("new")) is None
    quota.remove_expired_prompts(now=10)
    assert not any(map(quota.check_request, requests))


def test_wallet_that_exceeds_its_quota_does_not_use_up_the_total():
    quota = PromptQuota(MAX_BYTES, retention_seconds=10)
    assert quota.check_request(build_request("large")) is None
    for _ in range(2 * PROCESS_QUOTA_FACTOR * MAX_BYTES // PROMPT_BYTES):
        quota.count_unread_stream(build_request("large"), 1)
        quota.add_stored_prompt(build_request("large"), 0, now=0)

    for quota.max_bytes in (MAX_BYTES, MAX_BYTES // 2):
        assert quota.check_request(build_request("large")) and quota.check_request(build_request("other")) is None
