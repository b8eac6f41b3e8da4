# /// script
# dependencies = ["gguf", "huggingface_hub", "ml_dtypes", "safetensors"]
# ///
"""Download SmolLM2-135M-Instruct and write it as a float16 GGUF file, without PyTorch.

Usage: python convert_model.py OUTPUT_FILE
"""

import json
import sys
from pathlib import Path

import gguf
import ml_dtypes  # noqa: F401 (teaches NumPy the bfloat16 type of the weights)
import numpy as np
from huggingface_hub import snapshot_download
from safetensors.numpy import load_file

REPOSITORY = "HuggingFaceTB/SmolLM2-135M-Instruct"


def write_tokenizer(writer: gguf.GGUFWriter, directory: Path) -> None:
    texts, _, token_types = zip(*gguf.BpeVocab(directory).all_tokens(), strict=True)
    special_ids = {token["id"] for token in json.loads((directory / "tokenizer.json").read_text())["added_tokens"]}
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(texts)
    writer.add_token_types(
        [gguf.TokenType.CONTROL if index in special_ids else kind for index, kind in enumerate(token_types)]
    )
    # Merges, special token ids and the chat template.
    gguf.SpecialVocab(directory, load_merges=True).add_to_gguf(writer)
    writer.add_add_bos_token(False)


def write_weights(writer: gguf.GGUFWriter, directory: Path) -> None:
    config = json.loads((directory / "config.json").read_text())
    for add_value, key in (
        (writer.add_block_count, "num_hidden_layers"),
        (writer.add_context_length, "max_position_embeddings"),
        (writer.add_embedding_length, "hidden_size"),
        (writer.add_feed_forward_length, "intermediate_size"),
        (writer.add_head_count, "num_attention_heads"),
        (writer.add_head_count_kv, "num_key_value_heads"),
        (writer.add_layer_norm_rms_eps, "rms_norm_eps"),
        (writer.add_rope_freq_base, "rope_theta"),
    ):
        add_value(config[key])
    head_size = config["hidden_size"] // config["num_attention_heads"]
    # llama.cpp rotates adjacent rows of a head; Transformers pairs row i with row i + head_size / 2.
    row_order = np.arange(head_size).reshape(2, -1).T.ravel()
    names = gguf.TensorNameMap(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for name, tensor in load_file(directory / "model.safetensors").items():
        if name.endswith(("q_proj.weight", "k_proj.weight")):
            tensor = tensor.reshape(-1, head_size, tensor.shape[1])[:, row_order].reshape(tensor.shape)
        data_type = np.float16 if tensor.ndim == 2 else np.float32
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]), tensor.astype(data_type))


def main() -> None:
    directory = Path(snapshot_download(REPOSITORY, allow_patterns=["*.json", "model.safetensors"]))
    writer = gguf.GGUFWriter(sys.argv[1], "llama")
    write_tokenizer(writer, directory)
    write_weights(writer, directory)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main()
