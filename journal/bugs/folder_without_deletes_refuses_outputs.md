# A folder that lets nothing be removed took no outputs

- **Found by** an independent tester (a model). Script: folder_without_deletes_refuses_outputs.py. Release 0.4.0 didn't have it.
- **Showed as** a submission that was refused after a long wait, and dozens of hidden folders, with two worker machines and an append-only folder.
- **Cause.** The failure to remove the probe failed the submission, which was repeated, each time with a new probe.
- **Fix.** That failure is only logged.
- **Test.** `Probe.ThatCannotBeRemovedRefusesNoOutput`.
- **Cost.** In such a folder each submission leaves one empty hidden folder, besides its drafts.
