# Verifying a llama-server by what it computes

## Problem

The worker inspected how its server had been started. Where it could not, it assumed the best, and served changed answers:

- A server in another container or on another machine may have any RoPE options, control vectors, `--override-kv` and cache types.
  So may another user's server, through `LLAMA_ARG_*`, and the shipped systemd unit runs the worker as another user.
- `rsync --inplace --times` under a running server looks exactly like `chmod`, which 0.5.0 had begun to accept.

## Rule

A server is verified either by inspection or by the probe, and is refused otherwise. Inspection needs its arguments, its environment and files
that have not changed since its start. All refusals of [the earlier rules](llama-weights.md) remain, because they are exact and the probe is not.

The probe is a generated text in which every second sentence repeats an earlier one. `nobleflow fingerprint` stores the four best log probabilities at
the 12 positions before each of the lengths 64, 256, 512 and 1,024, and the stop tokens. The distance is the mean absolute difference.

## Measurements

SmolLM2-135M, build 9222, one thread of an Intel Xeon, one run each. Each variant is compared with the same file under default options. No GPU was available.

| Honest variant | Q8_0 | Q4_K_M | F16 |
|---|---|---|---|
| No flash attention | 0.055 | 0.059 | 0.007 |
| `q8_0` cache | 0.060 | 0.068 | 0.023 |
| `bf16` cache | 0.049 | | |
| Batches of 16 | 0.071 | | |
| Batches of 128; two threads and batches of 2,048 | 0.042; 0.042 | | |
| Four slots | 0.000 | | |

Quantized weights are noisy because the CPU also rounds the activations to 8 bits, so any change of order changes them. F16 weights are 0.071
from Q8_0, which estimates a GPU that does not round them. The tolerance is twice the largest honest value: 0.15 for weights below 16 bits, and 0.05 for others.

| Change, on Q8_0 | Distance | Result |
|---|---|---|
| `--rope-freq-scale` 0.5; 0.9 | 1.555; 0.194 | Refused |
| `--rope-freq-base` 10,000; 50,000; 1,000,000 instead of 100,000 | 0.671; 0.225; 0.524 | Refused |
| YaRN with `--rope-scale` 2; 4 | 0.237; 0.400 | Refused |
| `-ctk q4_0` | 0.295 | Refused |
| Q4_K_M weights | 0.271 | Refused |
| A random control vector at scale 0.1 | 0.153 | Refused |
| Another end-of-text token | 0 | Refused for its stop tokens |
| `q5_1` cache | 0.147 | Missed |
| `--rope-freq-scale 0.95` | 0.110 | Missed |
| A normalization epsilon of 0.001 instead of 0.00001 | 0.085 | Missed |
| `--rope-freq-base` 10% higher | 0.062 | Missed |

## Options that we rejected

| Option | Why not |
|---|---|
| A text of 4,096 tokens | `--rope-freq-scale 0.95` rose only from 0.110 to 0.129, and the `q8_0` cache from 0.060 to 0.072. We had expected far more, for four times the tokens. |
| Differences of probabilities instead of their logarithms | It separates about equally well: at most 0.018 for honest variants, 0.036 for the control vector. It depends more on how confident a model is. |
| One tolerance, 0.15 | We built this first. The tests' F32 model has honest distances of at most 0.003, and passed with YaRN (0.064) and `--rope-freq-scale 0.5` (0.142). With 0.05 it still passes with `-ctk q4_0` (0.017). |
| The reference measures its own noise | Not built. A reference that does not round activations would measure too little for the volunteers that do. |
| Scores alone | `--override-kv` of the end-of-text token changes no score, and every answer's end. |
| Probe every server | An unmeasured GPU could then lock out a volunteer whose server is provably right. Now that volunteer has a way without a tolerance. |
| Routers compare scores from `hello` | Every reconnection would carry and compare them, and a router of 0.5.0 would ignore them silently. A refusal already carries the entry. |
| Refuse every changed file, as 0.4.0 did | It refuses `chmod` and hard links again, and leaves the options unchecked. |
