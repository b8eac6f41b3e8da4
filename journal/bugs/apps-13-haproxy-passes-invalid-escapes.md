# apps-13: HAProxy passed private paths that had an invalid escape

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `/management/v1/wallets/%zz` reached a router through the public port, so anyone could test tokens.

**Cause.** `url_dec` fails for such a path, and the rule then did not match.

**Fix.** The rule tests the raw path too.

**Test.** `test_haproxy_uses_live_routers_while_none_is_ready_and_hides_private_routes`.

**Cost.** None.
