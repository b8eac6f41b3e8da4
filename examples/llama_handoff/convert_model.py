# /// script
# dependencies = ["gguf", "huggingface_hub", "ml_dtypes", "safetensors"]
# ///
"""Download a SmolLM2 or a dense Granite 4.0 model and write it as a float16 GGUF file, without PyTorch.

Usage: python convert_model.py OUTPUT_FILE [REPOSITORY]
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path

import gguf
import ml_dtypes  # noqa: F401 (teaches NumPy the bfloat16 type of the weights)
import numpy as np
from huggingface_hub import snapshot_download
from safetensors.numpy import load_file

DEFAULT_REPOSITORY = "HuggingFaceTB/SmolLM2-135M-Instruct"
ARCHITECTURES = {"llama": ("llama", "smollm"), "granitemoehybrid": ("granite", "dbrx")}
"""llama.cpp's architecture and pre-tokenizer, by `model_type`."""


def write_tokenizer(writer: gguf.GGUFWriter, directory: Path, pre_tokenizer: str) -> None:
    texts = [text for text, _, _ in gguf.BpeVocab(directory).all_tokens()]
    added_types = {
        token["id"]: gguf.TokenType.CONTROL if token["special"] else gguf.TokenType.USER_DEFINED
        for token in json.loads((directory / "tokenizer.json").read_text())["added_tokens"]
    }
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(pre_tokenizer)
    writer.add_token_list(texts)
    writer.add_token_types([added_types.get(index, gguf.TokenType.NORMAL) for index in range(len(texts))])
    # Merges, special token ids and the chat template.
    gguf.SpecialVocab(directory, load_merges=True).add_to_gguf(writer)
    writer.add_add_bos_token(False)


def read_tensors(directory: Path) -> Iterator[tuple[str, np.ndarray]]:
    """Use Llama's names. Granite stores the gate and the up projection in one tensor."""
    for name, tensor in load_file(directory / "model.safetensors").items():
        if "shared_mlp.input_linear" in name:
            for part_name, part in zip(("mlp.gate_proj", "mlp.up_proj"), np.split(tensor, 2), strict=True):
                yield name.replace("shared_mlp.input_linear", part_name), part
        else:
            yield name.replace("shared_mlp.output_linear", "mlp.down_proj"), tensor


def write_weights(writer: gguf.GGUFWriter, directory: Path, config: dict) -> None:
    for add_value, key in (
        (writer.add_block_count, "num_hidden_layers"),
        (writer.add_context_length, "max_position_embeddings"),
        (writer.add_embedding_length, "hidden_size"),
        (writer.add_feed_forward_length, "intermediate_size"),
        (writer.add_head_count, "num_attention_heads"),
        (writer.add_head_count_kv, "num_key_value_heads"),
        (writer.add_layer_norm_rms_eps, "rms_norm_eps"),
        (writer.add_rope_freq_base, "rope_theta"),
        (writer.add_attention_scale, "attention_multiplier"),
        (writer.add_embedding_scale, "embedding_multiplier"),
        (writer.add_residual_scale, "residual_multiplier"),
        (writer.add_logit_scale, "logits_scaling"),
    ):
        if key in config:
            add_value(config[key])
    head_size = config["hidden_size"] // config["num_attention_heads"]
    # llama.cpp rotates adjacent rows of a head; Transformers pairs row i with row i + head_size / 2.
    row_order = np.arange(head_size).reshape(2, -1).T.ravel()
    names = gguf.TensorNameMap(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for name, tensor in read_tensors(directory):
        if name.endswith(("q_proj.weight", "k_proj.weight")):
            tensor = tensor.reshape(-1, head_size, tensor.shape[1])[:, row_order].reshape(tensor.shape)
        data_type = np.float16 if tensor.ndim == 2 else np.float32
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]), tensor.astype(data_type))


def main() -> None:
    repository = sys.argv[2] if len(sys.argv) > 2 else DEFAULT_REPOSITORY
    directory = Path(snapshot_download(repository, allow_patterns=["*.json", "*.jinja", "model.safetensors"]))
    config = json.loads((directory / "config.json").read_text())
    architecture, pre_tokenizer = ARCHITECTURES[config["model_type"]]
    writer = gguf.GGUFWriter(sys.argv[1], architecture)
    write_tokenizer(writer, directory, pre_tokenizer)
    write_weights(writer, directory, config)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main()
