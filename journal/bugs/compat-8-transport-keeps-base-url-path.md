# compat-8: a base URL with a route's name, or a router URL with /v1, gave a wrong path

Status: fixed

**Found by** a tester who applied other projects' public bug reports (a model).

**Cause.** The transports took the first route name in the request's path, which may belong to the base URL. They appended `/v1` to a
router URL that had it.

**Rule.** The route is the last one in the path. The SDKs escape the slashes of an id, so a model such as `accounts/a/models/b` is
one segment. All four clients remove a final `/v1` from a router's URL.

**Limit.** An SDK does not tell its transport the base URL, so `models.retrieve` of a model that is named `models` or `responses` is
ambiguous, and gets that other route. A proxy that serves a router below the prefix `/v1` needs `/v1/v1`.

**Test.** `test_path_of_the_base_url_is_ignored`, `test_every_route_is_found_behind_any_base_url`, `test_router_url_may_be_a_base_url`.

The same tester saw `config validate` accept an empty model name. A blank name or fingerprint is now an error:
`test_blank_model_name_or_fingerprint_is_an_error`.
