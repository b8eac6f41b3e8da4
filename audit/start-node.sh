#!/bin/sh
# Usage: start-node.sh router|ledger HOST ROUTER_HOSTS LEDGER_HOSTS SECRETS_FILE DATA_DIRECTORY
# Runs this machine's node in the foreground, without TLS. The host lists are separated by commas.
set -eu
role=$1 host=$2 router_hosts=$3 ledger_hosts=$4 secrets_file=$5 data_directory=$6
append_port() { echo "$1" | sed "s/,/:$2,/g; s/\$/:$2/"; }

set -- --data-dir "$data_directory" --secrets-file "$secrets_file" --allow-plaintext
if [ "$role" = ledger ]; then
    exec .venv/bin/python -m nobleflow ledger node --address "$host:8430" \
        --members "$(append_port "$ledger_hosts" 8430)" "$@"
fi
exec .venv/bin/python -m nobleflow router --router-id "$host" --host 0.0.0.0 --advertise-host "$host" \
    --seeds "$(append_port "$router_hosts" 8500)" --ledger-addresses "$(append_port "$ledger_hosts" 8430)" \
    --models "$(.venv/bin/python -m audit models "$data_directory.vocabulary.json")" \
    --resume-window-seconds 30 --segment-duration-seconds 10 "$@"
