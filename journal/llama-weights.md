# Knowing which weights llama-server has loaded

## Problem

The fingerprint hashes files, but the server serves what it loaded earlier. Its API has neither a digest nor a load time.
The first check compared the file's change time with the start of a local process. It admitted every server that it could
not find, and refused a file after `chmod`. Reading it again showed more ways to admit other weights:

- Only the first file of a split model was hashed. With `--no-tensor-first-split`, that file has no weights at all.
- A server with `--sleep-idle-seconds` loads the file again, under the same `media_marker`. In our run it then answered with
  the new weights. A file that is overwritten in place changes the mapped weights at once.
- A relative path was resolved in the worker's directory, and `--model-file` could name any file.
- A local server on the same port was taken for a remote one, and of two servers of another user, the newer one counted.
- A renamed directory, or a new link in the middle of the path, changes no timestamp of the file.

## Rule

The worker serves only with evidence that this run of the server loaded what the files hold now.

| Case | Evidence |
|---|---|
| A worker has verified this run before | The digest is the same. That accepts `touch`, and a second download of the same bytes. |
| The process is visible | Neither the file nor a link in its path changed after its start, and it maps no other model instead. Or it maps this inode, all pages are resident and the modification time is older, as after `chmod`. |
| The process is hidden | The run started after the files' last change. The worker knows that if it saw "Loading model", or another `media_marker`, after that change. |
| The volunteer gave `--trust-llama-server` | None is needed for a hidden process, but a different digest in the same run is still refused. |

The last run's marker is stored, so a remote setup needs one restart in its life, and none after a boot. That removes the
reason for which this rule was rejected earlier. A running worker also polls the files. It examines the server again after a
write in place, or after a replacement if the server has ever slept.

## Options that we rejected

| Option | Why not |
|---|---|
| Count a refused connection as a restart | A tunnel to a running server refuses connections too. It only moves the time after which a *new* marker started. |
| Trust the inode and the modification time alone | `cp -p` over the file keeps both plausible. It truncates the file, though: the mapping went from 1,164 of 1,164 kB resident to 0, and to 1,128 after an answer. |

## What remains

- These rules say nothing of a hidden process's options, and cannot tell `rsync --inplace --times` from `chmod`. Such a server
  must also pass [the probe](llama-probe.md).
- A replacement in the first second of a server that maps nothing is missed.
- For a hidden server, `--model-file` must be the server's own file, not a copy. Only the names are compared.
- Without the mappings (another user, `--no-mmap`, Windows), `chmod` before a worker's first start still needs a restart.
