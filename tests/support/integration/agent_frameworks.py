"""Frameworks that use tools or schemas, as their manuals show. Mirrors clients/javascript/test/frameworks.js.

Each function makes its calls with `client`, checks the result, and returns the output tokens that it was told of.
"""

import agents
import openai
import pydantic_ai
from langchain_core.tools import tool
from langchain_openai import ChatOpenAI
from pydantic import BaseModel, Field
from pydantic_ai.models.openai import OpenAIChatModel, OpenAIResponsesModel
from pydantic_ai.providers.openai import OpenAIProvider

PROMPT = "Who is on the boat?"
MESSAGES = [{"role": "user", "content": PROMPT}]
CREW_SIZE = 16


class Sailor(BaseModel):
    name: str
    age: int = Field(ge=16, le=99)


class Crew(BaseModel):
    """The people on a boat."""

    sailors: list[Sailor] = Field(min_length=CREW_SIZE, max_length=CREW_SIZE)


async def parse_chat(client: openai.AsyncOpenAI, model: str, _) -> int:
    completion = await client.chat.completions.parse(model=model, messages=MESSAGES, response_format=Crew)
    assert isinstance(completion.choices[0].message.parsed, Crew)
    return completion.usage.completion_tokens


async def parse_response(client: openai.AsyncOpenAI, model: str, _) -> int:
    async with client.responses.stream(model=model, input=PROMPT, text_format=Crew) as events:
        response = await events.get_final_response()
    assert isinstance(response.output_parsed, Crew)
    return response.usage.output_tokens


async def run_agents_sdk(client: openai.AsyncOpenAI, model: str, _) -> int:
    crews = []

    @agents.function_tool
    def register_crew(crew: Crew) -> str:
        """Register the crew with the harbor."""
        crews.append(crew)
        return "Registered"

    agent = agents.Agent(
        name="Harbor",
        model=agents.OpenAIResponsesModel(model, client),
        tools=[register_crew],
        output_type=Sailor,
        model_settings=agents.ModelSettings(parallel_tool_calls=False),
    )
    result = agents.Runner.run_streamed(agent, PROMPT, run_config=agents.RunConfig(tracing_disabled=True))
    async for _ in result.stream_events():
        pass
    assert len(crews) == 1 and isinstance(result.final_output, Sailor)
    return result.context_wrapper.usage.output_tokens


async def bind_langchain_tools(client: openai.AsyncOpenAI, model: str, http_client) -> int:
    @tool
    def register_crew(crew: Crew) -> str:
        """Register the crew with the harbor."""
        return f"Registered {len(crew.sailors)} sailors"

    chat = _create_langchain_model(client, model, http_client).bind_tools([register_crew], parallel_tool_calls=False)
    chunks = [chunk async for chunk in chat.astream(PROMPT)]
    message = sum(chunks[1:], chunks[0])
    result = register_crew.invoke(*message.tool_calls)
    answer = await chat.ainvoke([*MESSAGES, message, result], max_tokens=20)
    assert result.content == f"Registered {CREW_SIZE} sailors" and answer.text and not answer.tool_calls
    return message.usage_metadata["output_tokens"] + answer.usage_metadata["output_tokens"]


async def structure_langchain_output(client: openai.AsyncOpenAI, model: str, http_client) -> int:
    chat = _create_langchain_model(client, model, http_client, use_responses_api=True)
    result = await chat.with_structured_output(Crew, include_raw=True).ainvoke(PROMPT)
    assert isinstance(result["parsed"], Crew), result
    return result["raw"].usage_metadata["output_tokens"]


async def run_pydantic_ai(client: openai.AsyncOpenAI, model: str, _) -> int:
    chat_model = OpenAIChatModel(model, provider=OpenAIProvider(openai_client=client))
    agent = pydantic_ai.Agent(chat_model, output_type=Crew, retries=0, model_settings={"parallel_tool_calls": False})
    result = await agent.run(PROMPT)
    assert isinstance(result.output, Crew)
    return result.usage.output_tokens


async def stream_pydantic_ai(client: openai.AsyncOpenAI, model: str, _) -> int:
    responses_model = OpenAIResponsesModel(model, provider=OpenAIProvider(openai_client=client))
    agent = pydantic_ai.Agent(responses_model, output_type=pydantic_ai.NativeOutput(Crew), retries=0)
    async with agent.run_stream(PROMPT) as result:
        assert isinstance(await result.get_output(), Crew)
    return result.usage.output_tokens


def _create_langchain_model(client: openai.AsyncOpenAI, model: str, http_client, **options) -> ChatOpenAI:
    options |= {"api_key": client.api_key, "base_url": str(client.base_url), "http_async_client": http_client}
    return ChatOpenAI(model=model, stream_usage=True, **options)


PYTHON_APPLICATIONS = [
    parse_chat,
    parse_response,
    run_agents_sdk,
    bind_langchain_tools,
    structure_langchain_output,
    run_pydantic_ai,
    stream_pydantic_ai,
]
JAVASCRIPT_APPLICATIONS = ["parseChat", "streamVercelTools", "generateVercelObject"]
