import msgspec
import pytest

from nobleflow.protocol.audits import ModelAudit
from nobleflow.protocol.generation import GenerationRequest
from tests.unit.api.fakes import MODEL, Api


@pytest.mark.parametrize(
    ("audit", "cluster_version", "is_literal"), [(None, 2, True), (ModelAudit(), 2, False), (ModelAudit(), 3, True)]
)
async def test_audited_prompt_is_literal_once_no_earlier_auditor_can_run(api: Api, audit, cluster_version, is_literal):
    api.context.models = [msgspec.structs.replace(MODEL, audit=audit)]
    api.context.cluster_version.value = cluster_version
    stream = await api.create_stream()
    request = msgspec.msgpack.decode(stream.request.generation_request, type=GenerationRequest)
    assert request.has_literal_prompt == is_literal
