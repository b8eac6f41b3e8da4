"""Writes small GGUF files with random weights, which a real llama-server loads."""

import struct

import numpy as np

WIDTH, LAYER_COUNT = 128, 2
END_OF_TEXT = 2
CHAT_TEMPLATE = (
    "{% for message in messages %}{{ '<|im_start|>' + message['role'] + '\n' + message['content'] + '<|im_end|>\n' }}"
    "{% endfor %}{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}"
)
_CONTROL_TOKENS = ["<|endoftext|>", "<|im_start|>", "<|im_end|>"]


def build_tool_template(call_prefix, arguments_prefix, call_suffix):
    return (
        "{% if tools %}{{ tool_header }}{{ tools | tojson }}{% endif %}"
        "{% for message in messages %}<|im_start|>{{ message.role + '\n' + message.content }}"
        "{% for call in message.tool_calls or [] %}"
        f"{{{{ '{call_prefix}' + call.function.name + '{arguments_prefix}' }}}}"
        f"{{{{ call.function.arguments | tojson }}}}{{{{ '{call_suffix}' }}}}"
        "{% endfor %}{{ '<|im_end|>\n' }}{% endfor %}"
        "{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}"
    )


HERMES_TEMPLATE = build_tool_template('<tool_call>\n{"name": "', '", "arguments": ', "}\n</tool_call>")
MARKERS = ["<tool_call>", "</tool_call>", "[TOOL_CALLS]"]


def get_token_id(character):
    return len(_CONTROL_TOKENS) + ord(character)


def _pack_string(text):
    return struct.pack("<Q", len(text.encode())) + text.encode()


def _pack_value(value):
    if isinstance(value, list):
        is_text = isinstance(value[0], str)
        items = map(_pack_string if is_text else struct.Struct("<i").pack, value)
        return struct.pack("<IIQ", 9, 8 if is_text else 5, len(value)) + b"".join(items)
    if isinstance(value, str):
        return struct.pack("<I", 8) + _pack_string(value)
    value_format, value_type = {bool: ("<I?", 7), int: ("<II", 4), float: ("<If", 6)}[type(value)]
    return struct.pack(value_format, value_type, value)


def write_gguf_file(path, metadata, tensors):
    header = b"GGUF" + struct.pack("<IQQ", 3, len(tensors), len(metadata))
    header += b"".join(_pack_string(key) + _pack_value(value) for key, value in metadata.items())
    data = bytearray()
    for name, tensor in tensors.items():
        header += _pack_string(name) + struct.pack(
            f"<I{tensor.ndim}QIQ", tensor.ndim, *tensor.shape[::-1], 0, len(data)
        )
        data += tensor.astype("<f4").tobytes()
    path.write_bytes(header + bytes(-len(header) % 32) + data)
    return path


def write_model(
    path,
    *,
    seed=0,
    metadata=None,
    written_bytes=b"abcdefghijklmnopqrstuvwxyz",
    control_tokens=(),
    sliding_window=0,
    is_recurrent=False,
    extra_tensors=None,
):
    """The tokens are three control tokens, the 256 bytes, `ab` and `control_tokens`.

    It writes `written_bytes` and END_OF_TEXT. With `sliding_window`, it is a Gemma 3, whose sixth layer is global.
    With `is_recurrent`, it is an LFM2, whose first layer is a convolution.
    """
    printable_bytes = [*range(33, 127), *range(161, 173), *range(174, 256)]
    other_bytes = [byte for byte in range(256) if byte not in printable_bytes]
    byte_tokens = [chr(byte if byte in printable_bytes else 256 + other_bytes.index(byte)) for byte in range(256)]
    tokens = [*_CONTROL_TOKENS, *byte_tokens, "ab", *control_tokens]
    metadata = {
        "general.architecture": "llama",
        "llama.block_count": LAYER_COUNT,
        "llama.context_length": 131072,
        "llama.embedding_length": WIDTH,
        "llama.feed_forward_length": WIDTH,
        "llama.attention.head_count": 4,
        "llama.attention.layer_norm_rms_epsilon": 1e-5,
        "tokenizer.ggml.model": "gpt2",
        "tokenizer.ggml.pre": "smollm",
        "tokenizer.ggml.tokens": tokens,
        "tokenizer.ggml.merges": ["a b"],
        "tokenizer.ggml.token_type": [3] * len(_CONTROL_TOKENS) + [1] * 257 + [3] * len(control_tokens),
        "tokenizer.ggml.bos_token_id": 1,
        "tokenizer.ggml.eos_token_id": END_OF_TEXT,
        "tokenizer.ggml.add_bos_token": False,
        "tokenizer.chat_template": CHAT_TEMPLATE,
        **(metadata or {}),
    }
    generator = np.random.default_rng(seed)
    written_ids = [END_OF_TEXT, *(get_token_id(chr(byte)) for byte in written_bytes)]
    embeddings, output_weights = generator.normal(0, 1, (len(tokens), WIDTH)), np.zeros((len(tokens), WIDTH))
    output_weights[written_ids] = generator.normal(0, 0.2, (len(written_ids), WIDTH))
    # The first component is large in every token, and so adds a constant to the logits of the written ids.
    embeddings[:, 0], output_weights[written_ids, 0] = 12, 8
    tensors = {"token_embd": embeddings, "output_norm": np.ones(WIDTH), "output": output_weights}
    if sliding_window:
        metadata = {key.replace("llama.", "gemma3."): value for key, value in metadata.items()}
        metadata |= {"general.architecture": "gemma3", "gemma3.block_count": 6}
        metadata["gemma3.attention.sliding_window"] = sliding_window
        sizes = {"post_attention_norm": WIDTH, "post_ffw_norm": WIDTH, "attn_q_norm": 32, "attn_k_norm": 32}
        tensors |= {f"blk.{index}.{name}": np.ones(size) for index in range(6) for name, size in sizes.items()}
    for index in range(6 if sliding_window else LAYER_COUNT):
        tensors |= {f"blk.{index}.{name}": np.ones(WIDTH) for name in ("attn_norm", "ffn_norm")}
        for name in ("attn_q", "attn_k", "attn_v", "attn_output", "ffn_gate", "ffn_up", "ffn_down"):
            tensors[f"blk.{index}.{name}"] = generator.normal(0, 0.1, (WIDTH, WIDTH))
    if is_recurrent:
        metadata = {key.replace("llama.", "lfm2."): value for key, value in metadata.items()}
        metadata |= {"general.architecture": "lfm2", "lfm2.shortconv.l_cache": 3}
        metadata["lfm2.attention.head_count_kv"] = [0, 4]
        tensors = {name: tensor for name, tensor in tensors.items() if name[:11] != "blk.0.attn_" or "norm" in name}
        tensors["token_embd_norm"] = tensors.pop("output_norm")
        tensors |= {f"blk.1.attn_{name}_norm": np.ones(32) for name in "qk"}
        for name, shape in (("conv", (WIDTH, 3)), ("in_proj", (3 * WIDTH, WIDTH)), ("out_proj", (WIDTH, WIDTH))):
            tensors[f"blk.0.shortconv.{name}"] = generator.normal(0, 0.05, shape)
    tensors |= extra_tensors or {}
    return write_gguf_file(path, metadata, {f"{name}.weight": tensor for name, tensor in tensors.items()})


def write_lora_adapter(path, *, seed=0):
    generator = np.random.default_rng(seed)
    metadata = {"general.architecture": "llama", "general.type": "adapter", "adapter.type": "lora"}
    tensors = {
        "blk.0.ffn_down.weight.lora_a": generator.normal(0, 0.2, (8, WIDTH)),
        "blk.0.ffn_down.weight.lora_b": generator.normal(0, 0.2, (WIDTH, 8)),
    }
    return write_gguf_file(path, metadata, tensors)


def write_control_vector(path):
    direction = np.random.default_rng(0).normal(0, 1, WIDTH)
    return write_gguf_file(path, {"general.architecture": "controlvector"}, {"direction.1": direction})
