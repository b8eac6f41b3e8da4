"""A fake with the behaviour of llama.cpp's tools/server/server-context.cpp (build 9222)."""

import asyncio
import json
import uuid

from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.protocol.reasoning import ReasoningSplitter
from nobleflow.worker.llama_sampling import get_default_options

END_OF_TEXT, END_OF_REASONING = 256, 257
CONTROL_TOKENS = {END_OF_TEXT: b"<end>", END_OF_REASONING: b"</think>"}
ANSWER_IDS = list("Tide 🌊🌊 in 東京, café.".encode())
CONTEXT_TOKENS = 2000
DEFAULT_SETTINGS = get_default_options({}) | {
    "repeat_penalty": 1.0,
    "mirostat": 0,
    "grammar": "",
    "stop": [],
    "ignore_eos": False,
}


class FakeLlamaServer:
    """A token is one byte, and the model continues ANSWER_IDS after the last zero byte of its context."""

    def __init__(self, model_file):
        self.properties = {
            "default_generation_settings": {"n_ctx": CONTEXT_TOKENS},
            "total_slots": 2,
            "model_path": str(model_file),
            "chat_template": "template",
            "media_marker": uuid.uuid4().hex,
        }
        self.caches = {}
        self.save_directory = None
        self.restore_count = 0
        self.clears_idle_slots = self.is_context_full = self.writes_special_tokens = self.is_loading = False
        self.header = ""
        self.stop_biases = [{"token": END_OF_TEXT}]
        self.bos_token_ids = []
        self.reasoning_format = None
        self.before_completion = lambda body: None
        self.completions = []
        self.tokenized_texts = []
        self.crashing_text = self.hung_path = None
        self.blocked_paths = set()
        self.last_blocked_path = None
        self.evaluated_token_count = self.loading_reply_count = 0
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self.handle_request)
        self.http_server = TestServer(application)

    async def handle_request(self, request):
        body = await request.json() if request.method == "POST" else None
        if request.path == self.hung_path:
            await asyncio.Future()
        if request.path in self.blocked_paths:
            self.last_blocked_path = request.path
        while request.path in self.blocked_paths and request.transport is not None:
            await asyncio.sleep(0.01)
        if request.path == "/tokenize":
            self.tokenized_texts.append(body["content"])
            self.is_loading |= self.crashing_text is not None and self.crashing_text in body["content"]
        if self.is_loading:
            self.loading_reply_count += 1
            return web.json_response({"error": {"message": "Loading model"}}, status=503)
        match request.path:
            case "/props":
                return web.json_response(self.properties)
            case "/slots":
                return web.json_response([{"speculative": False}])
            case "/lora-adapters":
                return web.json_response([])
            case "/apply-template":
                prompt = "".join(f"<{message['role']}>{message['content']}" for message in body["messages"])
                return web.json_response({"prompt": self.header + prompt + "\0"})
            case "/tokenize" if isinstance(body["content"], list):
                special_ids = {text: [i] for i, text in CONTROL_TOKENS.items() if body["parse_special"]}
                texts = [text.encode() for text in body["content"]]
                return web.json_response({"tokens": [i for text in texts for i in special_ids.get(text, text)]})
            case "/tokenize":
                return web.json_response({"tokens": self.bos_token_ids + list(body["content"].encode())})
            case "/detokenize":
                return web.json_response({"content": b"".join(map(CONTROL_TOKENS.get, body["tokens"])).decode()})
            case "/v1/models":
                return web.json_response({"data": [{"meta": {"n_vocab": 258, "n_params": 100, "size": 60}}]})
            case "/v1/chat/completions":
                text = json.loads(body["grammar"].removeprefix("root ::= "))
                reasoning, content = ReasoningSplitter(self.reasoning_format).split(text, is_final=True)
                content += "<end>" * self.writes_special_tokens
                return web.json_response(
                    {"choices": [{"message": {"content": content, "reasoning_content": reasoning}}]}
                )
            case "/completion" if body.get("response_fields") == ["generation_settings"]:
                return web.json_response({"generation_settings": {"logit_bias": self.stop_biases}})
            case "/completion" if "n_probs" in body and "id_slot" in body:
                scores = [{"id": i, "logprob": -1.0 - i} for i in range(body["n_probs"])]
                return web.json_response({"completion_probabilities": [{"top_logprobs": scores}]})
            case "/completion" if "n_probs" in body:
                control_bytes = {i: list(text) * self.writes_special_tokens for i, text in CONTROL_TOKENS.items()}
                candidates = [{"id": i, "bytes": control_bytes.get(i, [i])} for i in reversed(range(258))]
                return web.json_response(
                    {"completion_probabilities": [{"top_logprobs": candidates[: body["n_probs"]]}]}
                )
            case "/completion" if "id_slot" not in body:
                return web.json_response({"generation_settings": DEFAULT_SETTINGS})
            case "/completion" if (body["prompt"], body["cache_prompt"]) == ([0], False):
                self.caches[body["id_slot"]] = [0]
                return web.json_response({"tokens": [0], "stop_type": "limit", "timings": {"prompt_n": 1}})
            case path if path.startswith("/slots/"):
                return self.copy_slot(int(path.removeprefix("/slots/")), request.query["action"], body["filename"])
        self.before_completion(body)
        if self.is_context_full:
            return web.Response(text='{"error":{"code":500,"message":"Context size has been exceeded."}}', status=500)
        return self.complete(body)

    def copy_slot(self, slot_index, action, file_name):
        """A token takes 1 KiB."""
        file = self.save_directory / file_name
        if action == "save":
            cache = self.caches[slot_index]
            file.write_text(json.dumps(cache))
            return web.json_response({"n_saved": len(cache), "n_written": len(cache) << 10})
        if not file.exists():
            self.caches[slot_index] = []
            return web.json_response({"error": {"message": "Unable to restore slot"}}, status=400)
        self.caches[slot_index], self.restore_count = json.loads(file.read_text()), self.restore_count + 1
        return web.json_response({})

    def complete(self, body):
        # In streaming mode the real server omits ids, so the back end must not use it.
        assert not body.get("stream")
        prompt = body["prompt"]
        if max(prompt) > END_OF_TEXT or len(prompt) >= CONTEXT_TOKENS:
            return web.json_response({"error": {"message": "Prompt contains invalid tokens"}}, status=400)
        self.completions.append(body)
        cache = self.caches.get(body["id_slot"], []) if body["cache_prompt"] else []
        if prompt == cache[: len(prompt)]:  # With recurrent layers, the real server may abort.
            return web.json_response({"error": {"message": "failed to remove sequence"}}, status=502)
        cached_count = next(i for i in range(len(prompt)) if i == len(prompt) - 1 or [prompt[i]] != cache[i : i + 1])
        self.evaluated_token_count += len(prompt) - cached_count
        answer = ANSWER_IDS * 100 if body["ignore_eos"] else [*ANSWER_IDS, END_OF_TEXT]
        offset = min(prompt[::-1].index(0) if 0 in prompt else 0, len(answer) - 1)
        # n_predict 0 still samples one token. The last sampled token is not in the cache.
        tokens = answer[offset : offset + max(1, body["n_predict"])]
        if self.clears_idle_slots:
            self.caches.clear()
        self.caches[body["id_slot"]] = prompt + tokens[:-1]
        if 0x80 <= tokens[0] < 0xC0 and "chat_parser" not in body:
            return web.json_response({"error": {"message": "Failed to parse input at pos 0"}}, status=500)
        reply = {
            "tokens": tokens if body["return_tokens"] else [],
            "stop_type": "eos" if tokens[-1] == END_OF_TEXT else "limit",
            "timings": {"prompt_n": len(prompt) - cached_count},
        }
        return web.json_response({name: reply[name] for name in body["response_fields"]})
