"""The `service_tier` of a request and of its response, in all three APIs."""

from nobleflow.api.context import ApiContext
from nobleflow.protocol.streams import ServiceTier, StreamInfo


def choose_service_tier(context: ApiContext, wallet_id: str, requested_tier: str | None) -> ServiceTier | None:
    if requested_tier is None:
        return None
    is_permitted = not context.priority_wallet_ids.isdisjoint((wallet_id, "*"))
    return "priority" if requested_tier == "priority" and is_permitted else "default"


def describe_service_tier(info: StreamInfo) -> dict[str, object]:
    """As in OpenAI's APIs, only a request that named a tier is told which it got."""
    return {"service_tier": info.service_tier} if info.service_tier else {}
