# shellcheck shell=bash
# Bash completion for wutong. It reads the commands and options from --help.

_wutong_list_commands() {
  "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p'
}

_wutong_complete() {
  local current_word=${COMP_WORDS[COMP_CWORD]} command=("$1") candidates word
  candidates=$(_wutong_list_commands "${command[@]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    grep -qxF -- "$word" <<<"$candidates" || break
    command+=("$word")
    candidates=$(_wutong_list_commands "${command[@]}")
  done
  if [[ $current_word == -* ]]; then
    candidates=$("${command[@]}" --help 2>/dev/null |
      sed -n 's/^  \(-[a-zA-Z],\)\?\(--[a-z-]*\).*/\2/p')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current_word")
}

complete -o default -F _wutong_complete wutong
