#!/bin/bash
# Usage: apply_patches.sh OUTPUT_DIRECTORY SOURCE PATCH...
# Copies SOURCE, a path relative to the repository root, into OUTPUT_DIRECTORY, and applies its part of each PATCH.
set -euo pipefail
output_path=$1/$2
source_path=$2
shift 2

mkdir -p "$(dirname "$output_path")"
cp "$source_path" "$output_path.partial"
for patch_path in "$@"; do
  if ! awk -v header="+++ b/$source_path" '/^(diff|---) / { is_selected = 0 } is_selected; $0 == header { is_selected = 1 }' "$patch_path" |
    patch --quiet --force --unified --no-backup-if-mismatch --reject-file=- "$output_path.partial"; then
    echo "error: $patch_path no longer applies to $source_path; update its lines to match the source" >&2
    exit 1
  fi
done
mv "$output_path.partial" "$output_path"
