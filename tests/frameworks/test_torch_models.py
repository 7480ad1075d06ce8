"""Whole models, with seeded weights, against PyTorch."""

import pytest
import torch
import transformers as hf
from torch import nn
from torch_support import assert_agrees, check

import loomsplit as ls

SIZES = {
    "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 2, "num_attention_heads": 4, "vocab_size": 50,
    "initializer_range": 0.2, "pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2,
}
GROUPED = {**SIZES, "num_key_value_heads": 2}
T5 = {"vocab_size": 50, "d_model": 32, "d_kv": 8, "d_ff": 48, "num_layers": 1, "num_heads": 4}


def text(**more):
    mask = torch.ones(2, 7, dtype=torch.int64)
    mask[1, :3] = 0
    return {"input_ids": torch.randint(3, 50, (2, 7)), "attention_mask": mask, **more}


def image():
    return {"pixel_values": torch.randn(2, 3, 32, 32)}


def causal(kind, **settings):
    make = hf.AutoModelForCausalLM.from_config
    return lambda: (make(hf.AutoConfig.for_model(kind, **settings)), text(use_cache=False))


def bare(kind, inputs, **settings):
    return lambda: (hf.AutoModel.from_config(hf.AutoConfig.for_model(kind, **settings)), inputs())


MODELS = {
    "gpt2": causal("gpt2", **SIZES),
    "llama": causal("llama", **GROUPED),
    "eager llama": causal("llama", **GROUPED, attn_implementation="eager"),
    "llama in bfloat16": causal("llama", **GROUPED | {"initializer_range": 0.05}, dtype="bfloat16"),
    "mistral": causal("mistral", **GROUPED, sliding_window=3),
    "mixtral": causal("mixtral", **GROUPED, num_local_experts=4),
    "qwen3": causal("qwen3", **GROUPED, head_dim=8),
    "gemma2": causal("gemma2", **GROUPED, head_dim=8),
    "bloom": causal("bloom", **SIZES),
    "bert": bare("bert", text, **SIZES),
    "t5": bare("t5", lambda: text(decoder_input_ids=torch.randint(50, (2, 4)), use_cache=False), **T5),
    "vit": bare("vit", image, **SIZES, image_size=32, patch_size=16),
    "swin": bare("swin", image, image_size=32, embed_dim=8, depths=[2, 1], num_heads=[1, 2], window_size=4),
    "resnet": bare("resnet", image, embedding_size=8, hidden_sizes=[16, 32], depths=[1, 1]),
    "convnext": bare("convnext", image, num_stages=2, hidden_sizes=[8, 16], depths=[1, 1], layer_scale_init_value=1.0),
    "lstm": lambda: (nn.LSTM(3, 5, 2, bidirectional=True), {"input": torch.randn(4, 2, 3)}),
    "gru": lambda: (nn.GRU(3, 5, batch_first=True), {"input": torch.randn(2, 4, 3), "hx": torch.randn(1, 2, 5)}),
    "transformer": lambda: (
        nn.Transformer(8, 2, 1, 1, 16, batch_first=True),
        {"src": torch.randn(2, 3, 8), "tgt": torch.randn(2, 4, 8), "src_key_padding_mask": torch.eye(3)[1:] > 0},
    ),
}


@pytest.mark.parametrize("name", MODELS)
def test_a_model_gives_pytorchs_values(name):
    torch.manual_seed(0)
    model, inputs = MODELS[name]()
    check(model.eval(), **inputs)


@pytest.mark.parametrize("name", ["bert", "gpt2", "llama"])
def test_no_setting_is_taken_for_a_cache(name):
    model, inputs = MODELS[name]()
    model.spare = nn.Parameter(torch.zeros(1))
    ls.run_local(ls.from_torch(model.eval(), **inputs), {**inputs, **model.state_dict(), "spare": torch.ones(1)})


@pytest.mark.parametrize("name, is_static", [("gpt2", False), ("llama", False), ("llama", True), ("mistral", False)])
def test_a_cache_is_a_nest(name, is_static):
    torch.manual_seed(0)
    model, tokens = MODELS[name]()[0].eval(), torch.randint(3, 50, (2, 6))
    with torch.no_grad():
        empty = hf.StaticCache(model.config, 8) if is_static else None
        cache, wanted = model(tokens[:, :4], past_key_values=empty).past_key_values, model(tokens).logits
    inputs = {"input_ids": tokens[:, 4:5], "past_key_values": cache}
    graph = ls.from_torch(model, **inputs)
    first = ls.run_local(graph, inputs)
    assert_agrees(first["logits"], wanted[:, 4:5])
    assert cache.get_seq_length() == 4
    following = {"input_ids": tokens[:, 5:], "past_key_values": first["past_key_values"]}
    if is_static:
        assert_agrees(ls.run_local(graph, following)["logits"], wanted[:, 5:])
    else:
        with pytest.raises(ls.Invalid, match="past_key_values.layers.0.") if name != "mistral" else pytest.raises(
            ls.RunFailed, match="cumulative_length"
        ):
            ls.run_local(graph, following)


def test_a_cache_that_grows_must_be_returned():
    model, tokens = MODELS["llama"]()[0].eval(), torch.randint(3, 50, (2, 1))
    with pytest.raises(ls.Invalid, match="assigns to 'cache.layers.0"):
        ls.from_torch(lambda x, cache: model(x, past_key_values=cache)[0], x=tokens, cache=model(tokens)[1])


def test_a_models_output_keeps_its_class():
    model, inputs = MODELS["gpt2"]()
    found = ls.run_local(ls.from_torch(model.eval(), **inputs), inputs | model.state_dict())
    assert isinstance(found, type(model(**inputs)))
    assert found.logits is found["logits"] is found[0] and found.loss is None


def test_shared_heads_are_not_copied():
    model, inputs = MODELS["llama"]()
    text = str(ls.from_torch(model.eval(), **inputs))
    assert text.count("[0,1,3,2] : float32[2,2,8,7]") == 2  # Each layer's two heads of keys.
