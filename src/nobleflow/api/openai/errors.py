"""OpenAI's error shape, and the errors whose status, code or wording its clients match on."""

from collections.abc import Sequence

from nobleflow.api.http.messages import Response
from nobleflow.api.responses import ERROR_STATUSES, build_error_document, build_json_response
from nobleflow.api.validation import ContextLengthError, UnknownModelError
from nobleflow.protocol.errors import RequestError

OPENAI_PATH_PREFIXES = ("/v1/chat/", "/v1/responses", "/v1/models")

_ERROR_TYPES = {
    401: "authentication_error",
    402: "insufficient_quota",
    403: "permission_error",
    429: "rate_limit_error",
}


class OpenAiError(Exception):
    def __init__(
        self, status: int, code: str, message: str, parameter: str | None = None, retry_after_seconds: int | None = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.message = message
        self.parameter = parameter
        self.retry_after_seconds = retry_after_seconds

    def build_document(self) -> dict[str, dict[str, str | None]]:
        error_type = _ERROR_TYPES.get(self.status, "invalid_request_error" if self.status < 500 else "server_error")
        fields = build_error_document(self.code, self.message)["error"]
        return {"error": {**fields, "type": error_type, "param": self.parameter}}

    def build_response(self) -> Response:
        response = build_json_response(self.build_document(), self.status)
        if self.retry_after_seconds is not None:
            response.headers["Retry-After"] = str(self.retry_after_seconds)
        return response


def build_error_event(code: str, message: str, router_urls: Sequence[str]) -> dict[str, dict[str, object]]:
    """Return the error of a stream that has started."""
    fields = OpenAiError(400 if code == "invalid_prompt" else 500, code, message).build_document()["error"]
    return {"error": {**fields, "router_urls": router_urls} if router_urls else {**fields}}


def convert_refusal(error: RequestError) -> OpenAiError:
    if isinstance(error, UnknownModelError):
        return OpenAiError(404, "model_not_found", error.message, error.parameter)
    if isinstance(error, ContextLengthError):
        # LiteLLM matches on this phrase, and LangChain on the code in the message.
        code = "context_length_exceeded"
        message = f"This model's maximum context length is {error.context_tokens} tokens ({code}): {error.message}"
        return OpenAiError(400, code, message, error.parameter)
    return OpenAiError(
        ERROR_STATUSES[error.code], error.code, error.message, error.parameter, error.retry_after_seconds
    )
