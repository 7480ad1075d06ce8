# The web page hid inputs from files and uploads

- **Found by** an independent tester (a model), in Chromium, with no script.
- **Showed as** cases of a sweep that looked alike, a 2 by 2 input as `[1,2,3,4]`, and paths whose repeated spaces collapsed.
- **Cause.** A run's record had only small values that came with the request, without their shape, and counted only those. The page left white space to the browser.
- **Fix.** The record has each input's path, upload or earlier output, nests values by their shape, and counts every input that it doesn't show. The whole page keeps spaces.
- **Test.** `test_inputs_from_files_and_uploads_are_shown_and_all_are_counted`, in Chromium.
- **Cost.** None beyond the record's 640 bytes for inputs. A long path shows its last 200 bytes. Earlier runs stay as they were.
- **Searches.** An independent tester (a model) then found that a search missed a path with a space, ignored a path's case, and matched the count of inputs that aren't shown. Paths were compared as numbers are, word by word. An input that is spelled as shown is now one word, and only numbers may be spelled otherwise. The same test shows it, and fails without this.
