"""Each operation on PyTorch's own samples, and on special values.

With LOOMSPLIT_ALL_SAMPLES=1, every `OpInfo` is tried on all its samples and dtypes, which takes hours. Then those
that aren't listed here may be refused, but must not be wrong.
"""

import functools
import itertools
import os
import random

import pytest
import torch
import torch.nn.functional as F
from torch_support import as_one_function, check, operations

import loomsplit as ls
from loomsplit._from_torch.operations import _rule, decompositions

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")

IS_EXHAUSTIVE = bool(os.environ.get("LOOMSPLIT_ALL_SAMPLES"))
DTYPES = torch.float32, torch.float64, torch.bfloat16, torch.int64, torch.uint8, torch.bool, torch.complex64
TENSORS = """
abs acos acosh add addcmul addmm addmv all amax amin angle any arange argmax argmin argsort as_strided
as_strided_scatter asin asinh atan atan2 atanh baddbmm bitwise_and bitwise_left_shift bitwise_not bitwise_or
bitwise_right_shift bitwise_xor bmm bucketize cat cdist ceil clamp clone complex conj constant_pad_nd copysign cos cosh
cummax cummin cumprod cumsum diag_embed diagonal diagonal_scatter div.floor_rounding div.no_rounding_mode
div.trunc_rounding einsum eq erf erfc erfinv exp exp2 expand expm1 eye fill flip floor fmax fmin fmod full full_like
gather ge grid_sampler_2d gt hypot index_add index_copy index_fill index_put index_reduce.amax index_reduce.mean
index_select isinf isnan le lgamma linalg.vector_norm linspace log log10 log1p log2 log_softmax logical_and logical_not
logical_or logical_xor logsumexp lt masked_fill masked_scatter matmul max.reduction_with_dim maximum mean
max_pool2d_with_indices_backward min.reduction_no_dim min.reduction_with_dim minimum mm mul nan_to_num native_batch_norm
native_layer_norm ne neg permute polar pow prod reciprocal remainder repeat resize_ roll round rsqrt scalar_tensor
scatter scatter_add scatter_reduce.amax scatter_reduce.amin scatter_reduce.mean scatter_reduce.prod scatter_reduce.sum
searchsorted select select_scatter sigmoid sign signbit sin sinh slice slice_scatter softmax sort split_with_sizes sqrt
squeeze.multiple std std_mean sub sum tan tanh to topk tril trunc unfold unsqueeze var var_mean view view_as_complex
view_as_real where fft.fft fft.fftn fft.hfft fft.ifft2 fft.ihfft fft.irfftn fft.rfft fft.rfftn stft
"""
LAYERS = """
adaptive_avg_pool1d adaptive_avg_pool2d adaptive_avg_pool3d avg_pool1d avg_pool2d avg_pool3d batch_norm conv1d conv2d
conv3d conv_transpose1d conv_transpose2d conv_transpose3d cross_entropy elu embedding embedding_bag gelu group_norm
hardtanh instance_norm interpolate.bicubic interpolate.bilinear interpolate.nearest layer_norm leaky_relu linear
interpolate.linear interpolate.trilinear
max_pool1d max_pool2d max_pool3d pad.circular pad.reflect pad.replicate pdist relu rms_norm
scaled_dot_product_attention silu softplus unfold
"""
SUPPORTED = TENSORS.split() + [f"nn.functional.{name}" for name in LAYERS.split()]


def without_ties(operation, *arguments, **keywords):
    """PyTorch leaves open which of equal elements it names."""
    return operation(*arguments, **keywords)[:2 if arguments[0].dtype in (torch.float32, torch.float64) else 1]


def samples_of(info, dtype, most):
    torch.manual_seed(0)
    samples = [x for x in info.sample_inputs("cpu", dtype) if not any(map(x.kwargs.get, ["dropout_p", "max_norm"]))]
    return samples if IS_EXHAUSTIVE else random.Random(0).sample(samples, min(most, len(samples)))


@pytest.mark.timeout(0 if IS_EXHAUSTIVE else 300)
@pytest.mark.parametrize("name", [x for x in operations() if "empty" not in x] if IS_EXHAUSTIVE else SUPPORTED)
def test_pytorchs_own_samples(name):
    info = operations()[name]
    operation = functools.partial(without_ties, info.op) if name == "topk" else info.op
    dtypes = [dtype for dtype in DTYPES if dtype in info.supported_dtypes("cpu")]
    if any(word in name for word in ("bicubic", "conv_transpose3d", "grid_sample")):  # These round narrow dtypes early.
        dtypes = dtypes[:2]
    if not IS_EXHAUSTIVE:
        dtypes[1:] = random.Random(name).sample(dtypes[1:], len(dtypes) > 1)
    for dtype in dtypes:
        samples = samples_of(info, dtype, 6 if dtype == dtypes[0] else 3)
        for batch in [[sample] for sample in samples] if IS_EXHAUSTIVE else [samples]:
            function, tensors = as_one_function(operation, batch)
            try:
                check(function, **tensors)
            except ls.Invalid:
                if name in SUPPORTED and dtype == dtypes[0]:
                    raise


def test_the_core_set_is_covered():
    names = [name[6:].partition(".") for name in torch._C._dispatch_get_all_op_names() if name.startswith("aten::")]
    overloads = [getattr(getattr(torch.ops.aten, name), overload or "default") for name, _, overload in names]
    core = [op for op in overloads if torch.Tag.core in op.tags and not op._schema.is_mutable]
    missing = {op.overloadpacket.__name__ for op in core if not _rule(op) and op not in decompositions()}
    settled_by_exporting = {"sym_numel", "sym_storage_offset"}
    assert len(core) > 180
    assert missing - settled_by_exporting == {"nonzero", "rand", "randn", "randperm"}


FLOATS = [-torch.inf, -1e30, -100, -2.5, -1, -0.5, -0.0, 0, 1e-20, 0.1, 0.5, 1, 1.5, 3, 100, 1e30, torch.inf, torch.nan]
UNARY = """
abs acos acosh angle asin asinh atan atanh ceil cos cosh erf erfc erfinv exp expm1 floor frac isfinite lgamma log log1p
log2 logical_not nan_to_num neg reciprocal relu round rsqrt sigmoid sign sin sinh sqrt tanh trunc
"""
BINARY = "add atan2 clamp_min div eq floor_divide fmax fmod ge hypot logical_xor lt maximum minimum mul pow remainder"
ALONG = "amax argmax argmin cummax cumsum log_softmax logsumexp max min softmax sort sum"


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16], ids=str)
def test_special_values(dtype):
    def everything(x, a, b, rows):
        return {
            **{name: getattr(torch, name)(x) for name in UNARY.split()},
            **{name: getattr(F, name)(x) for name in ("elu", "hardtanh", "leaky_relu", "silu", "softplus")},
            **{name: getattr(torch, name)(a, b) for name in BINARY.split()},
            **{name: getattr(torch, name)(rows, 1) for name in ALONG.split()},
            "powers": [x[1:] ** power for power in (-2, -0.5, 0, 0.5, 3, 1.5)],
            "others": [rows.sort(descending=True), rows.topk(2)[0], rows.topk(2, largest=False)[0], x.bool()],
            "pools": F.max_pool1d(rows[None], 2, 1, 1, return_indices=True),
        }

    x = torch.tensor(FLOATS, dtype=dtype)
    a, b = torch.cartesian_prod(*[x[[0, 3, 4, 5, 6, 7, 10, 11, 13, 16, 17]]] * 2).T
    check(everything, x=x, a=a, b=b, rows=torch.cartesian_prod(*[x[[0, 6, 7, 11, 16, 17]]] * 3))


DOUBTFUL = {
    "fft": lambda x: torch.fft.fft(x.cfloat()), "rfft": torch.fft.rfft, "irfft": torch.fft.irfft,
    "cdist 0": lambda x: torch.cdist(x, torch.ones(1, 2), 0), "cdist inf": lambda x: torch.cdist(x, x, torch.inf),
    "padded weight": lambda x: F.conv1d(torch.ones(1, 4), x[:, None], padding=1),
    "spaced weight": lambda x: F.conv_transpose1d(torch.ones(1, 4), x[None], stride=2),
    "bag": lambda x: F.embedding_bag(torch.tensor([[1, 0]]), x, mode="max"),
    "grid": lambda x: F.grid_sample(torch.eye(2)[None, None], x[None, None], "bilinear", "border", True),
    "margin": lambda x: F.multi_margin_loss(x, torch.tensor([0, 1])),
    "entropy": lambda x: F.binary_cross_entropy(x, torch.eye(2)),
    "quantile": lambda x: torch.quantile(torch.arange(4.0), x[0]),
}


@pytest.mark.parametrize("name", DOUBTFUL)
def test_a_run_fails_on_nan_that_a_kernel_may_skip_or_refuse(name):
    graph = check(lambda x: DOUBTFUL[name](x), x=(x := torch.tensor([[0.5, 0.25], [0.75, 0.125]])))
    x[0, 0] = torch.nan
    with pytest.raises(ls.RunFailed, match="NaN|from 0 to 1"):
        ls.run_local(graph, {"x": x})


@pytest.mark.parametrize("count", [1, 2, 5, 8, 11])
def test_a_search_takes_pytorchs_steps_in_rows_that_are_not_sorted(count):
    torch.manual_seed(0)
    rows, x = (torch.tensor(FLOATS)[torch.randint(len(FLOATS), (40, size))] for size in (count, 9))
    check(lambda rows, x: [torch.searchsorted(rows, x, right=right) for right in (False, True)], rows=rows, x=x)


def test_an_axis_that_keeps_its_size_spreads_no_nan():
    x = torch.tensor([1, torch.nan, 2, 3, 4, 5])
    check(lambda x: F.interpolate(x.view(1, 1, 6), 6, mode="linear"), x=x)
    check(lambda x: F.interpolate(x.view(1, 1, 3, 1, 2), (3, 2, 2), mode="trilinear"), x=x)


@pytest.mark.parametrize("name", ["add", "div", "eq", "floor_divide", "lt", "mul", "pow", "remainder", "where"])
def test_dtypes_mix_as_in_pytorch(name):
    function = (lambda a, b: torch.where(torch.arange(3) > 0, a, b)) if name == "where" else getattr(torch, name)
    vectors = {
        "bool": [True] * 3, "uint8": [1, 3, 255], "int32": [-3, -1, 2], "float16": [-2.5, 0.3, 3],
        "float64": [-3, 0.3, 2],
    }
    inputs = {key: torch.tensor(numbers, dtype=getattr(torch, key)) for key, numbers in vectors.items()}
    inputs |= {"whole": torch.tensor(-1), "single": torch.tensor(0.3 if name in ("eq", "lt") else 0.75).double()}

    def works(a, b):
        try:
            return function(inputs.get(a, a), inputs.get(b, b)) is not None
        except (RuntimeError, TypeError):
            return False

    pairs = [pair for pair in itertools.product(inputs, [*inputs, -1, 259, 0.75]) if works(*pair)]
    check(lambda **x: {f"{a} {b}": function(x.get(a, a), x.get(b, b)) for a, b in pairs}, **inputs)


def test_subscripts_and_assignments():
    def program(x, i, mask):
        y = x.clone()
        y[mask], y[1, ::2], y[:, i[:1]] = 0.5, x[0, :2] * 2, 7
        y[..., i[1:]] += 1
        y.transpose(0, 1)[2].mul_(3)
        y.diagonal().neg_()
        rows = i[:, None, None].abs().expand(2, 4, 5)
        return y, x[i, :, i], x[:, i[:, None], i], x[None, ..., i], x.gather(0, rows), x.scatter_add(0, rows, x)

    torch.manual_seed(0)
    check(program, x=torch.randn(3, 4, 5), i=torch.tensor([-1, 1]), mask=torch.rand(3, 4) < 0.5)


def test_a_query_that_sees_nothing_gives_zeros():
    torch.manual_seed(0)
    inputs = {"q": torch.randn(1, 4, 3, 8), "k": torch.randn(1, 2, 3, 8), "mask": torch.ones(3, 3).tril(-1) > 0}
    check(lambda q, k, mask: F.scaled_dot_product_attention(q, k, -k, mask, enable_gqa=True), **inputs)
