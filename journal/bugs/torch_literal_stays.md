# A tensor that was made from a literal stayed that number

- **Found by** an independent tester (a model), with `torch_scan_counter_stays_at_its_start`.
- **Symptom.** `rates[t.item()]` in a scan from `torch.tensor(0)` always read row 0.
- **Cause.** Fake tensors and their proxies each remember a literal of one element. A scan's state keeps that, and a proxy keeps it through a write.
- **Fix.** Proxies remember none, and a loop gets copies that have neither a literal nor an earlier `item()`.
- **Test.** The cases of scans and literals in `tests/frameworks/test_torch_substitutions.py`.
- **Cost.** In a body, Python can't branch on a literal tensor.

Switching all of it off would refuse `x[:int(torch.tensor(2))]`. For a scan inside a branch, eager PyTorch has this bug itself, and the import counts.
