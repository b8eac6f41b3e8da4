"""A wallet's view of the ledger: its balance and its receipts."""

from nobleflow.api.authentication import authorize_api_key, authorize_receipt, build_not_found_error
from nobleflow.api.http.messages import Response
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, RouteList
from nobleflow.protocol.client_api import LimitedKey, Wallet
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import GetReceipts, GetWallets

routes = RouteList()


@routes.add("GET", "/v1/wallet")
async def get_wallet(request: Request) -> Response:
    api_key = authorize_api_key(request)
    wallet_id = api_key.wallet_id
    result = await call_ledger(request.context, GetWallets([wallet_id], [(wallet_id, api_key.key_id)]))
    [wallet] = result.wallets
    if wallet is None:
        raise RequestError("unauthorized", f"{wallet_id=} does not exist")
    document = Wallet(wallet.balance, wallet.reserved, wallet.available)
    for key in result.keys:
        if key.limits:
            balance, available = key.limit_credits(wallet.balance, wallet.available)
            document.key = LimitedKey(
                max(balance, 0), max(available, 0), key.limits.models, key.limits.tokens_per_minute
            )
    return build_json_response(document)


@routes.add("GET", "/v1/receipts/{receipt}")
async def get_receipt(request: Request) -> Response:
    receipt, wallet_id = authorize_receipt(request)
    [info] = (await call_ledger(request.context, GetReceipts([receipt]))).receipts
    if info is None or info.wallet_id != wallet_id:
        raise build_not_found_error(receipt)
    return build_json_response(
        {
            "state": info.state,
            "reserved": info.reserved,
            "token_count": info.token_count,
            "charged": info.charged,
            "refunded": info.refunded,
            "paid_worker_id": info.paid_worker_id,
            "paid_amount": info.paid_amount,
            "prompt_token_count": info.prompt_token_count,
            "prompt_credits": info.prompt_credits,
            "output_credits_per_token": info.output_credits_per_token,
            "worker_share_percent": info.worker_share_percent,
        }
    )
