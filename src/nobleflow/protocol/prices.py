"""What a stream costs and what its worker earns. The ledger and the routers use the same integer functions."""

from typing import Annotated

from msgspec import Meta, Struct

PRICES_CLUSTER_VERSION = 2
"""An earlier ledger service would charge one credit for each token, and an earlier leader would report that pay."""
MAX_UNIT_CREDITS = 10**6
"""So the credits of one stream are exact in a JavaScript number."""
_RELEASE_TOKENS = 256
"""More than a typical worker writes during MAX_RELEASE_WAIT_SECONDS."""

UnitCredits = Annotated[int, Meta(ge=0, le=MAX_UNIT_CREDITS)]
Percent = Annotated[int, Meta(ge=0, le=100)]


class StreamPrice(Struct, array_like=True, frozen=True, gc=False):
    """It is fixed before the reservation. The journal and the ledger store None for the default values."""

    output_credits_per_token: UnitCredits = 1
    prompt_credits: Annotated[int, Meta(ge=0, le=2**48)] = 0
    """For the whole prompt."""
    worker_share_percent: Percent = 100

    def compute_charge(self, token_count: int) -> int:
        """The prompt of an answer without a token is free."""
        return self.prompt_credits + self.output_credits_per_token * token_count if token_count else 0

    def compute_payment(self, worker_token_count: int) -> int:
        return self.compute_charge(worker_token_count) * self.worker_share_percent // 100

    def count_affordable_tokens(self, credit_count: int, max_tokens: int) -> int:
        """Return the most tokens, up to `max_tokens`, whose charge is at most `credit_count`."""
        if credit_count >= self.compute_charge(max_tokens):
            return max_tokens
        return max(credit_count - self.prompt_credits, 0) // (self.output_credits_per_token or 1)

    def is_balance_blocked(self, balance: int, available: int) -> bool:
        """Return whether other reservations leave so little that an answer could be cut before one is released."""
        return 2 * available < balance and available < self.compute_charge(_RELEASE_TOKENS)


DEFAULT_PRICE = StreamPrice()


class ModelPrice(Struct, frozen=True, forbid_unknown_fields=True):
    """The table `price` of a model's entry."""

    output_credits_per_token: UnitCredits = 1
    worker_share_percent: Percent = 100
    prompt_credits_per_thousand_tokens: UnitCredits = 0
    priority_output_credits_per_token: UnitCredits | None = None
    """It replaces `output_credits_per_token` in the priority tier."""

    def compute_stream_price(self, prompt_token_count: int, *, is_priority: bool) -> StreamPrice | None:
        """`prompt_token_count` must be the router's, because a worker could inflate its own."""
        output_credits = self.output_credits_per_token
        if is_priority and self.priority_output_credits_per_token is not None:
            output_credits = self.priority_output_credits_per_token
        prompt_credits = -(-prompt_token_count * self.prompt_credits_per_thousand_tokens // 1000)
        price = StreamPrice(output_credits, prompt_credits, self.worker_share_percent)
        return None if price == DEFAULT_PRICE else price
