"""The OpenAPI document. Its schemas are generated from the types that the router and the Python client decode."""

import functools
import importlib.metadata
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any

import msgspec

from nobleflow.api.http.messages import Response
from nobleflow.api.management.endpoint import Endpoint
from nobleflow.api.management.routes import ENDPOINTS
from nobleflow.api.native import CreateStreamBody
from nobleflow.api.openai.requests import ChatCompletionBody, ResponseBody
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, RouteList
from nobleflow.protocol import client_api

routes = RouteList()

_CREATION_ERRORS = (400, 401, 402, 403, 404, 408, 409, 410, 413, 429, 503)
_READ_ERRORS = (401, 404, 410, 429, 503)
_STREAM_SECURITY = ("apiKey", "resumeToken")
_NATIVE_EVENTS = (
    "Events: `accepted` (Accepted; only when creating), `tokens` (Tokens; the id is the last token's offset), then "
    "`done` (Done) or `interrupted` (Interrupted). `error` (ErrorDocument) is not an end: resume on another router."
)

_OFFSET = {"type": "integer", "minimum": -1, "maximum": 999_999_999}
_PARAMETERS = {
    "receipt": (
        "path",
        {"type": "string", "pattern": "^nf_[0-9a-v]{56}$"},
        "The receipt, which is also the response id.",
    ),
    "model": ("path", {"type": "string"}, "The model's name."),
    "after": ("query", _OFFSET, "The offset of the last token received."),
    "Last-Event-ID": ("header", {"type": "string"}, "Overrides `after`. The value `end` is answered with 204."),
    "Idempotency-Key": ("header", {"type": "string", "maxLength": 255}, "A repeat reads the first request's stream."),
    "stream": ("query", {"type": "boolean"}, "Answer with events instead of the response object."),
    "include_usage": ("query", {"type": "boolean"}, "End with a chunk that holds the usage."),
    "starting_after": ("query", _OFFSET, "The sequence number of the last event received."),
}


@dataclass(frozen=True)
class _Operation:
    method: str
    path: str
    operation_id: str
    summary: str
    error_statuses: tuple[int, ...]
    body_type: type | None = None
    json_type: type | None = None
    events: str | None = None
    parameters: tuple[str, ...] = ()
    security: tuple[str, ...] = ("apiKey",)
    parameter_types: Mapping[str, Any] = field(default_factory=dict)
    """Describes all parameters, in place of `_PARAMETERS`."""


def _describe_endpoint(endpoint: Endpoint) -> _Operation:
    return _Operation(
        endpoint.method,
        endpoint.path,
        re.sub(r"_(\w)", lambda match: match[1].upper(), endpoint.name),
        endpoint.summary,
        (400, 401, 404, 503) if endpoint.method == "get" else (400, 401, 402, 404, 409, 413, 429, 503),
        body_type=endpoint.body_type,
        json_type=endpoint.result_type,
        security=("managementToken",),
        parameter_types=endpoint.parameter_types,
    )


_OPERATIONS = (
    _Operation(
        "post", "/v1/streams", "createStream", "Start an answer and stream it", _CREATION_ERRORS,
        body_type=CreateStreamBody, events=_NATIVE_EVENTS, parameters=("Idempotency-Key",),
    ),
    _Operation(
        "get", "/v1/streams/{receipt}", "resumeStream", "Resume an answer on any router", (400, *_READ_ERRORS),
        events=_NATIVE_EVENTS, parameters=("after", "Last-Event-ID"), security=_STREAM_SECURITY,
    ),
    _Operation(
        "post", "/v1/streams/{receipt}/cancel", "cancelStream", "End an answer and return its end marker", _READ_ERRORS,
        json_type=client_api.Cancellation, security=_STREAM_SECURITY,
    ),
    _Operation(
        "post", "/v1/streams/close", "reportClose", "Report that the request with this key was closed",
        (400, *_READ_ERRORS), parameters=("Idempotency-Key",),
    ),
    _Operation(
        "get", "/v1/streams/{receipt}/assignments", "getAssignments", "List the workers of an answer", _READ_ERRORS,
        json_type=client_api.AssignmentList, security=_STREAM_SECURITY,
    ),
    _Operation(
        "get", "/v1/streams/{receipt}/message", "getMessage", "Get an ended answer with its tool calls",
        (400, *_READ_ERRORS), json_type=client_api.AnswerMessage, security=_STREAM_SECURITY,
    ),
    _Operation(
        "get", "/v1/receipts/{receipt}", "getReceipt", "Get a reservation and its settlement", (401, 404, 503),
        json_type=client_api.Receipt,
    ),
    _Operation("get", "/v1/wallet", "getWallet", "Get the key's wallet", (401, 503), json_type=client_api.Wallet),
    _Operation(
        "post", "/v1/chat/completions", "createChatCompletion", "OpenAI Chat Completions", (*_CREATION_ERRORS, 502),
        body_type=ChatCompletionBody, json_type=dict, events="Chat completion chunks.", parameters=("Idempotency-Key",),
    ),
    _Operation(
        "get", "/v1/chat/completions/{receipt}", "resumeChatCompletion", "Resume a streamed chat completion",
        (400, *_READ_ERRORS), events="Chat completion chunks.",
        parameters=("stream", "starting_after", "include_usage"),
    ),
    _Operation(
        "post", "/v1/responses", "createResponse", "OpenAI Responses", (*_CREATION_ERRORS, 502),
        body_type=ResponseBody, json_type=dict, events="Response events.", parameters=("Idempotency-Key",),
    ),
    _Operation(
        "get", "/v1/responses/{receipt}", "getResponse", "Retrieve or resume a response", (400, *_READ_ERRORS),
        json_type=dict, events="Response events.", parameters=("stream", "starting_after"),
    ),
    _Operation(
        "delete", "/v1/responses/{receipt}", "deleteResponse", "Delete a response", _READ_ERRORS, json_type=dict,
    ),
    _Operation(
        "post", "/v1/responses/{receipt}/cancel", "cancelResponse", "Cancel a response", _READ_ERRORS, json_type=dict,
    ),
    _Operation(
        "get", "/v1/service", "getService", "Get the other routers and what is available", (401,),
        json_type=client_api.ServiceStatus,
    ),
    _Operation("get", "/v1/models", "listModels", "List the models", (401,), json_type=client_api.ModelList),
    _Operation("get", "/v1/models/{model}", "getModel", "Get one model", (401, 404), json_type=client_api.Model),
    _Operation(
        "get", "/admin/streams/{receipt}", "inspectStream", "Get any stream's routers and workers", _READ_ERRORS,
        json_type=client_api.AssignmentList, security=("adminToken",),
    ),
    *map(_describe_endpoint, ENDPOINTS),
)  # fmt: skip


@routes.add("GET", "/openapi.json")
async def get_openapi_document(request: Request) -> Response:
    return build_json_response(build_openapi_document())


@functools.cache
def build_openapi_document() -> dict[str, Any]:
    types: list[type] = [
        client_api.Accepted,
        client_api.Tokens,
        client_api.Done,
        client_api.Interrupted,
        client_api.ErrorDocument,
    ]
    types += [item for operation in _OPERATIONS for item in (operation.body_type, operation.json_type) if item]
    references, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    schemas = dict(zip(types, references, strict=True))
    paths: dict[str, dict[str, object]] = {}
    for operation in _OPERATIONS:
        paths.setdefault(operation.path, {})[operation.method] = _describe_operation(operation, schemas)
    document = {
        "openapi": "3.1.0",
        "info": {"title": "Nobleflow", "version": importlib.metadata.version("nobleflow")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {
                "apiKey": {"type": "http", "scheme": "bearer"},
                "adminToken": {"type": "http", "scheme": "bearer"},
                "managementToken": {"type": "http", "scheme": "bearer"},
                "resumeToken": {"type": "apiKey", "in": "query", "name": "resume_token"},
            },
        },
    }
    # Python's anchors, which unlike `$` refuse a trailing newline, do not exist in JSON Schema's dialect.
    text = msgspec.json.encode(document).replace(rb'"pattern":"\\A', b'"pattern":"^').replace(rb'\\Z"', b'$"')
    return msgspec.json.decode(text, type=dict[str, Any])


def _describe_operation(operation: _Operation, schemas: dict[type, dict[str, Any]]) -> dict[str, object]:
    content: dict[str, object] = {}
    if operation.json_type:
        content["application/json"] = {"schema": schemas[operation.json_type]}
    if operation.events:
        content["text/event-stream"] = {"schema": {"type": "string", "description": operation.events}}
    responses: dict[str, object] = {"200": {"description": "OK", "content": content}}
    if not content:
        responses = {"204": {"description": "No Content"}}
    if "Last-Event-ID" in operation.parameters:
        responses["204"] = {"description": "The client has received the end marker"}
    error_content = {"application/json": {"schema": schemas[client_api.ErrorDocument]}}
    for status in operation.error_statuses:
        responses[str(status)] = {"description": HTTPStatus(status).phrase, "content": error_content}
    path_names = re.findall(r"{(\w+)}", operation.path)
    parameters = [
        _describe_parameter(name, "path" if name in path_names else "query", msgspec.json.schema(type_))
        for name, type_ in operation.parameter_types.items()
    ] or [_describe_parameter(name, *_PARAMETERS[name]) for name in (*path_names, *operation.parameters)]
    description: dict[str, object] = {
        "operationId": operation.operation_id,
        "summary": operation.summary,
        "security": [{scheme: []} for scheme in operation.security],
        "parameters": parameters,
        "responses": responses,
    }
    if operation.body_type:
        body_content = {"application/json": {"schema": schemas[operation.body_type]}}
        description["requestBody"] = {"required": True, "content": body_content}
    return description


def _describe_parameter(name: str, location: str, schema: object, description: str = "") -> dict[str, object]:
    return {"name": name, "in": location, "required": location == "path", "schema": schema, "description": description}
