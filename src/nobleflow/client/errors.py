"""The errors that the client raises once retrying cannot help."""

from collections.abc import Sequence


class NobleflowError(Exception):
    def __reduce__(self) -> tuple[object, ...]:
        """The default would call the constructor with `args`, which holds only the message."""
        return Exception.__new__, (type(self), *self.args), self.__dict__


class ApiError(NobleflowError):
    """A router refused the request."""

    retry_after_seconds = 0
    """From the `Retry-After` header, if it has a number."""

    def __init__(self, status: int, code: str, message: str, router_urls: Sequence[str] = ()) -> None:
        super().__init__(f"{code}: {message}")
        self.router_urls = router_urls
        self.status = status
        self.code = code
        self.message = message


class StreamInterruptedError(NobleflowError):
    """The answer ended early and for good. Its `token_count` tokens were delivered and are charged."""

    def __init__(self, token_count: int, code: str, message: str) -> None:
        super().__init__(f"interrupted after {token_count=}: {code}: {message}")
        self.token_count = token_count
        self.code = code
        self.message = message


class ClusterUnreachableError(NobleflowError):
    """No router served the request within the retry timeout. An accepted stream can still be resumed later."""
